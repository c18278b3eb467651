"""VARIANTS is a list such as `0=0 1=1,7=4`, which take turns in random order."""
import math, mmap, os, random, statistics, threading, time
from collections import Counter
from contextlib import contextmanager
from harness.load import Window

def start():
    global words
    with open("/dev/shm/trial", "w+b") as made:
        made.truncate(4096)
        words = memoryview(mmap.mmap(made.fileno(), 4096)).cast("Q")

@contextmanager
def varying():
    variants, over, slots = os.environ["VARIANTS"].split(), threading.Event(), []
    def vary():
        while True:
            for variant in random.sample(variants, len(variants)):
                chosen = dict(map(int, each.split("=")) for each in variant.split(","))
                for number in range(1, 12):
                    words[number] = chosen.get(number, 0)
                time.sleep(0.02)
                start, before = time.monotonic(), words[64]
                if over.wait(0.1):
                    return
                slots.append((variant, start, time.monotonic(), words[64] - before))
    thread = threading.Thread(target=vary)
    thread.start()
    try:
        yield slots
    finally:
        over.set()
        thread.join()
        for number in range(1, 12):
            words[number] = 0

def report(result, slots, series):
    line = "@"
    for variant in os.environ["VARIANTS"].split():
        mine = [each for each in slots if each[0] == variant]
        windows = [result.window(series, a, b) for _, a, b, _ in mine]
        logs = [math.log(w.quantile_us(0.99)) for w in windows if w.counts.total() > 20]
        if len(logs) < 2:
            continue
        whole = Window(sum((w.counts for w in windows), Counter()), sum(w.seconds for w in windows))
        line += (f" {variant} {sum(each[3] for each in mine) / whole.seconds / 1000:.0f}k n{whole.rate:.0f}"
                 f" {whole.quantile_us(.5):.0f}/{whole.quantile_us(.99):.0f} g{math.exp(statistics.mean(logs)):.0f}"
                 f"~{100 * statistics.stdev(logs) / len(logs) ** .5:.0f};")
    print(line)
