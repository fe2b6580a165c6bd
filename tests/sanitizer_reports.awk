# Prints sanitizer reports, and fails if there is one. Debian's RocksDB is not instrumented, so TSan
# misses its atomic operations. A data race is omitted only if RocksDB itself made both accesses.
BEGIN { RS = "==================\n" }

/SUMMARY: |runtime error:/ {
  report = $0
  access_count = gsub(/ of size [0-9]+ at [^\n]*\n +#0 [^\n]*\n +#1 [^\n]*librocksdb\.so/, "")
  if (report ~ /ThreadSanitizer: data race/ && access_count == 2) next
  print report
  has_report = 1
}

END { exit has_report }
