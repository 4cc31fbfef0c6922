"""The scenarios of runner.py, and what they share."""
