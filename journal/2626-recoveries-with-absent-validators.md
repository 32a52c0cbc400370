# 2626. Recoveries with absent validators

## Problem

A recovery ended a masked round only after f + 1 `log_loss` records, and an absent validator sends none. The round stayed open with its old context, and an inspector that had
missed the lost decision released a second sum ([2222](2222-a-third-privacy-test.md)). Liars that withhold their records had the same effect.

## Options

| Option | Result |
| --- | --- |
| One claim of a recovery ends the round, or counts its absent validators | Any liar ends every round. |
| The recovered validators refuse to vote for that round's records | Other leaders propose them, so the ledger halts. |
| The operators run the command on intact validators too | It changes the runbook, and nothing enforces it. |
| Ordinary `restart` records count | Chosen. A recovery restarts every validator that is not absent, of which over f are correct. |

A round that a recovery has opened counts only lost logs. Otherwise the rest of that recovery's records would end it too.

## Cost

A liar can now end a round during which f other validators have restarted, as in a rolling update, or in round 1 if the founders' first records commit in it. That costs the round's training,
and leaves its signed false claim on the ledger. The tolerated liars alone still end none.
