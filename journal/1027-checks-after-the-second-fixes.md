# 1027. Checks after the fixes of entries 900 to 1122

## Two mistakes that they found

`fedvault bench` printed one row for each member and round, because a stage's name had both. The stage no longer names them. It has no test.

The new write of a sketch failed before that of the signing log, with another message, so `test_client_that_cannot_record_the_fingerprint_signs_nothing` failed. Both
messages now say that the update was not submitted, and the test has a case for each write.
