"""A server's machine goes back to a snapshot in which the server was running."""

from tests.faults.harness.image import Image
from tests.faults.harness.pool import DIRECTORIES, Shape
from tests.faults.harness.trial import Trial
from tests.faults.harness.waiting import wait_for


def running_image_resumed(trial: Trial) -> None:
    """Every page has been written since. No directory answers, so only its partner can tell it."""
    # With a third server, the pauses could get it drained.
    pool = trial.start(Shape(servers=2, shards=1, memory=("16MiB",) * 2, pages=1024,
                             settings={"silence": "3s"}))
    server = pool["s0"]

    def outdated_image() -> Image | None:
        pool.await_health()
        server.pause()
        image = Image(server)
        server.resume()
        for _ in range(2):  # The second tells its partner that it has finished the first.
            trial.sweep(reads=0)
        server.pause()
        if image.fits():
            return image
        server.resume()
        return None

    image = wait_for("an image that can be put back", outdated_image)
    for name in DIRECTORIES:
        pool[name].pause()
    image.put_back()
    server.resume()
    wait_for("s0 to leave", lambda: "has gone back to an old image" in server.log_path.read_text())
    for name in DIRECTORIES:
        pool[name].resume()
    trial.finish()
