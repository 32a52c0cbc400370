"""What any process needs from its host: the event loop, tasks, buffers, durable files, locks and logs."""
