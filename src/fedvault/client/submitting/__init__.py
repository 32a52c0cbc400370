"""An update's path: canonicalize, write the outbox, upload, reserve, certify."""
