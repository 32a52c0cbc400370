"""Rules for proposals: what a change yields, what it risks, and who must approve it."""
