# Containers, systemd and spreadsheets

## Kubernetes

| Layout | Verdict |
|---|---|
| One pod for each node, in one StatefulSet | The scheduler cannot keep the replicas of a shard apart without a machine for each pod. |
| One StatefulSet for each zone | The three roll at the same time, and a new pod needs both of its peers. |
| A supervisor process in each pod | A second restart loop, and one probe for many nodes. |
| **Three pods, with one container for each shard** | Chosen. The pod index is the zone. The shard count is in the manifest. |

An empty volume means lost data, so a new StatefulSet never served. Initializing every empty volume would be safe for one or two lost
disks, which are then old disks, but three would give an empty shard that answers. Hence `--initialize`, set by a ConfigMap that is deleted after the first start.

Host names needed no change. With new addresses at each restart of a pod, a rolling restart, the loss of a pod with its volume and a
rotation of both tokens in use, 1,732 of 1,732 commits through a gateway succeeded, and the counter had that value. Each pod was ready within 2 s.
crun refused the test machine's hybrid cgroups, so the containers were `unshare` and a change of root.

## systemd

Under systemd 252 the former unit ended a node on another mount with `read-only file system`, ten times in a row. `ReadWritePaths` would
need a drop-in for each disk, and an operator learns that from the failure. `ProtectSystem=full` leaves the rest to the permissions of the unprivileged user.

## Logs

The nodes of `cluster up` outlive the command, so they rotate their own files. A library that owns the file, such as lumberjack, would
leave panics in the renamed one. The node points descriptor 2 at each new file instead.

## A CSV export in a spreadsheet

LibreOffice Calc opened an export of 31 difficult rows, with both delimiters and date detection on, and saved it again.

| Row | Former export | Now |
|---|---|---|
| Keys `007`, `12/3`, `dec/1` | `7`, `12/03/27`, `12/01/27` | Unchanged |
| Counter 9007199254740993 | `9.00719925474099E+015` | Unchanged |
| Value `a;=1+1` | Two cells, `a` and `2` | Unchanged, in base64 |

`import` recognized the saved file as a repeat of the original rows. Excel was not available.

Quotes do not keep a cell text. A leading apostrophe does, but it is visible, and stripping it would change the values of existing
files. Base64 for every value that starts with a digit is unreadable. `="007"` shows the text itself, and no former export has a cell that starts with `=`.
