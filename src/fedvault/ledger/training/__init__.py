"""Rules for the records of tasks and rounds: updates, decisions, models and their audits."""
