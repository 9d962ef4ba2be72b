# Replaying in parallel
