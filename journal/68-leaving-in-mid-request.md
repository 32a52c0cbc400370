# A member that leaves during its own request

Servers refuse a removed or suspended member at once, and check again before a deferred reply. A request can therefore take
effect and still end in `unauthorized`.

- The first cluster test had a member approve its own removal. The approval executed and the command failed. The error now
  explains this; it cannot prove the result, because the member can no longer read the ledger.
- The membership test compares every model's inputs with the certificates that the members got. In one of three consecutive runs
  a model had an update of the removed member, which had no certificate. The logs were gone, but dropping the reply to a
  committed update and then suspending its sender gives the same picture: a final refusal for a certified update.

A submission whose record has been sent now ends as `unavailable` if the ledger then refuses to be read. The comparison accepts
an input without a certificate only for a submission that ended so. Letting departed members read their own certificates was
rejected: it needs a further role on every validator, for a case that lasts milliseconds.
