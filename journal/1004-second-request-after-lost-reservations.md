# 1004. A correct member could sign two requests for a round

Revises [762](762-reservation-after-the-upload.md).

**Found by** a model that read the changed tests.

**How it showed.** After the holders had lost a reserved update and the validators their reservations, the home signed a request for another update. Both together are evidence.

**Cause.** The home deleted its record of a lost update, although it could have signed that update's request.

**Fix.** Just before it signs a request, the home stores a second record, which nothing deletes. It signs no request with another fingerprint for that round.

**Test:** `test_home_signs_no_second_request_after_the_loss_of_the_shards_and_the_reservations`.

**Cost.** One more small file and its fsyncs for each submission.
