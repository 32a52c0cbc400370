# Keys

## Group keys are part of the genesis
The design lets a reader propose a group key on the ledger, confirmed by the aggregator threshold and an auditor. For
the *first* keys that would make every start of a new consortium wait for an auditor to be online, and model 0 cannot be
stored before the `models` key exists. The assembler of the genesis is "anyone", so it must not generate them either.
Chosen: an auditor adds generation 0 to the draft, and each member checks that its wraps open before it signs. Later
generations go through the ledger.

## The ledger holds keys, not certificates
330 self-signed certificates would have made each config 100 KB, and loading them as trust anchors is what made a
handshake cost 8-10 ms in the prototypes. A peer is its 32-byte Ed25519 key; the certificate is derived from it, and
authorization is a lookup in the current config on every request. A handshake now costs 1.06 ms on the client and
0.80 ms on the server (journal/20).

## Which config decides
Signatures are checked against the *current* config, so that disabling a stolen key acts in the same block. Members,
weights, rule, code and key generations come from the config in force when the round opened. Evidence accepts either
key, or a member could erase evidence by rotating.

## A refused replay must not be signed
A client records the fingerprint in its home before it signs, and never signs another for that round. My first flow
left the replay check to the validators. A member who submitted last round's adapter by mistake would then have been
refused *and* locked out of the round, because a second statement is evidence. The client now asks one validator for
the fingerprint's history before it signs (one round trip), and confirms a positive answer with f + 1.

## A separate decryption key for the aggregator
With one decryption key for each member, the five members that run an aggregator could read their competitors' updates
with the ordinary client. They still hold that key on the aggregator's machine; the threat model says so.
