# Cheap clients

## Remembered openings
