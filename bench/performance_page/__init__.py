"""Generates docs/performance.md and its plots from bench/results/."""
