"""Makes a small `docker save` archive with the reference store, a shell and a few tools."""

import hashlib
import io
import json
import re
import shutil
import subprocess
import tarfile
from pathlib import Path

from rig import FAULTLINE, SCRATCH

ARGUMENTS = "--node={{ node.number }} --peers={{ nodes | each('{address}') | join(',') }} --groups=1"


def tar(files):
    """`files` maps each path to its bytes, or to None for a directory."""
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w") as archive:
        for path, contents in files.items():
            entry = tarfile.TarInfo(path.lstrip("/"))
            entry.mode, entry.size = 0o755, len(contents or b"")
            entry.type = tarfile.DIRTYPE if contents is None else tarfile.REGTYPE
            archive.addfile(entry, io.BytesIO(contents or b""))
    return packed.getvalue()


def image(name, more=None, **config):
    if more is None:
        more = {}
    programs = [FAULTLINE.with_name("faultline-refstore"), *map(shutil.which, ["sh", "cat", "mkdir", "ls"])]
    files = {f"/bin/{Path(program).name}": Path(program).read_bytes() for program in programs}
    linked = subprocess.run(["ldd", *programs], capture_output=True, text=True).stdout
    files |= {library: Path(library).read_bytes() for library in re.findall(r"(/\S+) \(0x", linked)}
    layer = tar(files | more)
    settings = json.dumps(
        {
            "os": "linux",
            "architecture": "amd64",
            "config": {"Env": ["PATH=/bin"], **config},
            "rootfs": {"type": "layers", "diff_ids": ["sha256:" + hashlib.sha256(layer).hexdigest()]},
        }
    ).encode()
    settings_name = hashlib.sha256(settings).hexdigest() + ".json"
    manifest = json.dumps([{"Config": settings_name, "RepoTags": [f"{name}:1"], "Layers": ["layer.tar"]}]).encode()
    path = Path(SCRATCH.name) / f"{name}.tar"
    path.write_bytes(tar({"manifest.json": manifest, settings_name: settings, "layer.tar": layer}))
    return f"docker-archive:{path}"
