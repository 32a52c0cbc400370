# Status page, metrics and health checks

## One monitor per member
| Option | Cost |
| --- | --- |
| An HTTP endpoint in each server | An HTTP stack and an unauthenticated port in each of 205 processes. A stalled server cannot report that it stalled. |
| **One process that asks the servers over the existing RPC** | One more unit to run. If it dies, Prometheus's own `up` alerts. |

Servers put plain numbers into `Status.gauges`, and the monitor exports whatever it finds there. A test checks that each
metric named in the alert rules is exported. It caught one bug: `round_age_seconds` was absent until the monitor's follower
had seen the round, which a scrape could precede. `promtool` accepts the rules and the output; the rules' firing is not tested.

## The page
It is rendered on the server, without scripts. A script that polls JSON would update more smoothly, but then escaping has two
places to go wrong and the content security policy must allow scripts. The HTML is built as an `ElementTree`, so a string can
only become text or an attribute value, and no template library is needed.

A member's name cannot contain markup, because the ledger refuses it. The browser test puts markup into the consortium's name,
a region and a revocation reason. Loopback alone does not keep other sites out, since a site can point its own DNS name at
127.0.0.1, so unknown `Host` names are refused.

Forty monitors that each polled 205 servers would load the consortium for pages that nobody reads. Data is fetched when the page
is requested, and cached for 2 s; ended rounds for 60 s. The count of degraded blobs scans the whole history, so it runs in the
background, at most every 30 s, and less often if it takes over 3 s. A first load with 12 members took 0.67 s in Chromium.

The ledger has no timestamps. The timeline uses the times at which the monitor saw each head, and says so for a round that
opened before the monitor started.

## Clock check
A server's time minus ours includes the round trip, which under load looks like skew. The offset is measured to the nearest end
of the request's interval, so delay never raises an alarm, and is compared with the validators' median, so one wrong clock
does not accuse the others.
