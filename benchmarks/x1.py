P64,P256,P1K,A128,A4K='poisson 64 330','poisson 256 32','poisson 1024 4','advection 128 140000','advection 4096 400'
def p2():
    compare(P64,[(16,0),(16,128),(4,0),(4,2048),(4,32),(4,64),(4,128),(4,0,'--workers=1'),(4,0,'--workers=2'),(1,0),(1,1),(1,16),(1,32)])
    release([0,1])
def p3():
    compare(P256,[(16,0),(4,0),(4,4),(4,2562),(4,2052),(4,4100),(4,10244),(1,0),(1,4),(1,514)],True)
    compare(A128,[(16,0),(16,128),(4,0),(4,4),(4,2052),(4,4100),(4,1024),(1,0),(1,1),(1,4)],True)
def p4():
    profile(P64,16,n=22);profile(P64,4,n=24,main=True);profile(P64,1,n=16,main=True);profile(P256,16,n=8);profile(P256,4,n=12,main=True);profile(P256,1,n=8,main=True)
def p5():
    profile(A128,16,n=16);profile(A128,4,n=20,main=True);profile(A128,1,n=14,main=True);profile(P1K,16,n=7);profile(P1K,4,n=8);profile(P1K,1,n=7);profile(A4K,1,n=5);profile(A4K,4,n=5);profile(A4K,16,n=5)
PARTS=[lambda:compare(P1K,[(16,0),(16,8),(4,0),(4,2),(4,514),(4,4),(4,2052),(4,12),(1,0),(1,2),(1,514),(1,4),(1,12)],True),
 lambda:compare(A4K,[(16,0),(16,8),(4,0),(4,8),(1,0),(1,8),(1,4)],True),p2,p3,p4,p5]
