# Fairness between users

A user with 2,000 jobs keeps few requests at each disk, since the jobs wait for their links. By finish time that user looked short, and went before
another user's exon list. A flow that has been served a whole burst without a pause now counts as a burst long.
