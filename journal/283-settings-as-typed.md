# Settings as people type them

Release 0.1 refused `"600"`, `10m`, `2TB`, `AUDITORS`, UTF-16 and `--set rounds.deadline_seconds`, and had separate tables of keys and choices for the
file and for `--set`.

One function now walks the settings' msgspec types and rewrites text before `msgspec.convert` checks it. The end of a key's name selects its units, so a
new setting needs no parsing code. msgspec's own `strict=False` was not enough: it has no units, and turns the text `null` into a missing value.

Ambiguous values stay errors that name the expected form: `2T` (decimal or binary), `7,815` (a decimal comma) and `100MB/s` for a rate in bits.
An unquoted `10m` is not TOML, so the parser's error gets a hint. Members' names are not case-folded: they are identifiers that approvers sign.

Of 29 generated rewritings of a sample file, none was misread. One found a regression of this change: decoding the bytes directly had lost
universal newlines. The refused ones were a Markdown fence, a trailing period, full-width letters, a no-break space and an empty file.

`lost+found` is ignored wherever a directory must be empty or is searched. That showed a second fault: an export renamed its temporary directory over an
existing empty one, which a mount point refuses. A bundle may contain `lost+found` only if nothing in it can be listed, so it hides no readable file.
