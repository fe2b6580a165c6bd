# Usage: gnuplot -c bench/load_curve.gnuplot load-curve.csv >load-curve.svg
set terminal svg size 900,340 background "white" font "sans,12"
set datafile separator comma columnheaders
set multiplot layout 1,2
set grid
set key top left
set xlabel "Offered load, thousand calls/s"
set xrange [0:*]

set ylabel "Goodput, thousand calls/s"
set yrange [0:*]
plot ARG1 using ($1/1000):($2/1000) with points pointtype 7 pointsize 0.6 title "measured", \
     x dashtype 2 linecolor "gray" title "offered"

set ylabel "p99, ms"
set logscale y
set yrange [0.1:*]
plot ARG1 using ($1/1000):3 with points pointtype 7 pointsize 0.6 title "reads", \
     ARG1 using ($1/1000):4 with points pointtype 5 pointsize 0.6 title "mutations", \
     20 dashtype 2 linecolor "gray" title "limit"
unset multiplot
