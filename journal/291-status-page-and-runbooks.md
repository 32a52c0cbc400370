# A page that updates in place, and runbooks that tests execute

## The page
0.1 reloaded with a meta refresh, to have no script ([51](51-monitoring.md)). In Chromium that failed in three ways: a URL with a
fragment never reloaded, an error was a plain-text page that never reloaded, and each reload reset scrolling, selection and focus.

| Option | Result |
| --- | --- |
| Keep the meta refresh, without fragments | Fixes the first fault only. A browser's own error page, when the monitor is down, does not reload. |
| JSON and templates in the browser | Escaping in two places. |
| Replace `body.innerHTML` | Loses the selection and the focus. |
| **Fetch the same page, and patch the nodes that differ** | 50 lines. The server remains the only place that escapes, and the policy allows only its own script. |

Every failure is now a whole page with the same script, so it recovers. Without scripts, the meta refresh remains.

The timeline with a tick for each update is gone. It showed when this monitor saw an event, so a paused monitor showed false durations.
A round's duration is now the time between two close records, which is the same for every member.

An ended round was cached for 60 s, which hid a late revocation for that long. The cache's key is now what the head says about
revocations and rollbacks, so it is never stale and never refetches an unchanged round.

## Runbooks
The recovery of vote logs had two procedures, of which one stopped every validator and the other did not. The stricter one stays.
Most runbooks had a test, but with its own copy of the commands, so the page could go wrong unnoticed. A test now takes each command from
the page, replaces the placeholders, and fails if one is left. A unit test fails for a runbook without such a test, or with a duplicate
title. Steps in prose, such as starting a server, are still the test's own code.
