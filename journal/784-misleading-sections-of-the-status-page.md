# 784. Misleading sections of the status page

**Found by** a model that used the page in a browser.

| Symptom | Cause | Now |
| --- | --- | --- |
| A loss that drifted from 2.000 to 2.003 climbed the whole chart, between two labels that both read "2" | Labels had 3 digits | They have as many as distinguish them |
| A repair without any target showed "4 s left" | The page ignored the count of blocked shards | It shows that count instead of a time |
| A round's page omitted its conflicts | Only the overview had the evidence | The round's page lists its own |
| Older, then Newer, stayed at an old round | The link always named a round | The newest page has the live address |
| A suspended member read "too few validators answer" | One text for both causes | It names both, below the finding that says which applies |
| The advice had `round show` without `--task`, `serve` without `--data-directory`, and `declare-lost` only for other members' nodes | | All three are complete |

**Test.** `tests/unit/monitor/test_page_sections.py`. **Cost.** None.
