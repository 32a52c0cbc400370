

A duplicate `--dismiss-dispute` likewise closed a dispute that its auditor had repeated. That is possible only after a rollback, which now outdates a dismissal
(`test_duplicate_dismissal_keeps_a_repeated_dispute`).
