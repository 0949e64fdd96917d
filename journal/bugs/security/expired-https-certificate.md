# An expired HTTPS certificate replaced a valid one

A model that tested the operator's tools copied an expired file over `--https-certificate`. Every keeper took it, and no caller could connect, although the manual says that the earlier one is kept.
Only the node's own credentials were checked for their dates.

A reload now refuses a file whose first certificate has expired or is not valid yet, and tries it again each second. A keeper still starts on such a file, as it has no better one and its shards need it.
Later certificates of the chain are not checked, since some authorities hand out an expired cross-signature that callers ignore.

Test: `an_https_certificate_that_is_out_of_date_does_not_replace_a_valid_one`.
