module adopter

go 1.26

require changeover v0.0.0

replace changeover => ../..

// The SDK's state queries fail on newer versions of goleveldb.
replace github.com/syndtr/goleveldb => github.com/syndtr/goleveldb v1.0.1-0.20210819022825-2ae1ddf74ef7
