# C16. One transaction broke `status --json` for good

A client that is dated 9999 expired in the year 10000, which JSON refuses. An expiry is now at most the start of 9999. `TestStatusInJSONOutlastsAClientThatExpiresInTheYear10000` and `TestStatusIsServedThoughAClientExpiresInTheYear10000` show it. It cost nothing.
