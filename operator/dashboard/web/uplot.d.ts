// The page loads uplot/uPlot.iife.min.js, which defines this.
declare const uPlot: any;
