# Prints sanitizer reports, and fails if there is one. Debian's RocksDB is not instrumented, so TSan
# misses its atomic operations. A data race is omitted only if RocksDB itself made both accesses.
BEGIN { RS = "==================\n" }

# The first frame outside the sanitizer and the standard library says whose access it is.
function count_rocksdb_accesses(report, lines, line_count, line_index, line, is_in_access, count) {
  line_count = split(report, lines, "\n")
  for (line_index = 1; line_index <= line_count; line_index++) {
    line = lines[line_index]
    if (line ~ /([Rr]ead|[Ww]rite) of size/) {
      is_in_access = 1
    } else if (is_in_access && line !~ /#0 .* <null> \(cellfs|\/include\/c\+\+\//) {
      count += line ~ /librocksdb\.so/
      is_in_access = 0
    }
  }
  return count
}

/SUMMARY: |runtime error:/ && !(/data race/ && count_rocksdb_accesses($0) == 2) {
  print
  has_report = 1
}

END { exit has_report }
