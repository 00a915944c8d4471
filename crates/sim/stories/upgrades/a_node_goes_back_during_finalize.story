# Two nodes go back after the command's checks. They are shut out, and their folders stay as they were.
# A third cannot ask for the new map, and takes the format from its leader's first message.
old builds
upgrade seat account order meta
downgrade account3 meta3
stop seat3
deafen seat3 from meta
mute seat3
finalize
ann: put seat/A1 ann
ann: put account/ann 90
ann: commit
formats seat
formats account
---
seat1: new build, new folder
seat2: new build, new folder
seat3: new build, new folder
ann: committed
account1: new build, new folder
account2: new build, new folder
account3: old build, old folder

# With the new build they catch up, and can stand in for their peers.
upgrade account3 meta3
advance 1s
kill account1
kill meta1
advance 1s
bob: get account/ann
---
bob: reads account/ann=90
