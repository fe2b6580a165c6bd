# Usage, in this directory: gnuplot peers.gnuplot >peers.svg
# peers.csv has one row for each bar, from ../internals/performance.md. A range there gives its middle.
set datafile separator comma columnheaders
stats "peers.csv" using "cellfs" nooutput
set terminal svg size 900,(70 + 30 * STATS_records) background "white" font "sans,13" noenhanced

get_ratio(index) = strcol("better") eq "higher" ? column("cellfs") / column("peer") \
                                                : column("peer") / column("cellfs")
format_label(index) = sprintf("%.1f× %s (%s against %s %s)", get_ratio(index), \
                              strcol("peer_name"), strcol("cellfs"), strcol("peer"), strcol("unit"))
choose_color(index) = get_ratio(index) >= 1 ? 0x2b6cb0 : 0xc05621

unset key
set border 1
set logscale x 2
set xrange [0.4:400]
set xtics nomirror ("0.5" 0.5, "1" 1, "2" 2, "4" 4, "8" 8, "16" 16)
set xlabel "Speed of cellfs relative to the peer. Above 1, cellfs is faster."
set yrange [STATS_records - 0.4:-0.6]
set ytics scale 0
set arrow from 1, graph 0 to 1, graph 1 nohead front
set style fill solid noborder

plot "peers.csv" using (1):0:(1):(get_ratio($0)):($0 - 0.3):($0 + 0.3):(choose_color($0)):ytic(1) \
       with boxxyerror linecolor rgb variable, \
     "" using (get_ratio($0) > 1 ? get_ratio($0) : 1):0:(format_label($0)) with labels left offset 1, 0
